# Where the time goes

The lab's job is Qwen3-30B-A3B on 480 servers, and no model above 3B parameters has run. One machine cannot hold its state, so only a cluster answers these questions.

| Question | Smallest cluster that answers it |
|---|---|
| Do layers of that shape train on separate machines within their memory, and does the trace work there? | 24 four-core machines, with two layers |
| Does the whole model start, commit and recover on 480 machines? How far is its step from the limit, and why? | 480 four-core machines. With two cores and 8 GiB each, the best plan takes 14 times its lower bound. |
