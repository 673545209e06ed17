# `tokenize` differed from Transformers within long runs

**Found by** the developers' own list of limits (K11). It was reproduced with the command: with GPT-2's and SmolLM2's tokenizers, a document of
700,000 equal letters or dashes had other ids than Transformers gives, and with SmolLM2's also one of spaces.

**Cause.** A long document is cut into pieces. A cut was accepted if the 128 characters before it kept their ids when the next 128 followed. In a
run, that window starts elsewhere than the run does, and BPE's pairs and a pre-tokenizer's groups of three digits count from the start.

**Fix.** A longer window only moves the problem, so `data/token_boundaries.py` asks for a reason why distant text cannot matter. The cut must end a
run of letters or digits. There, the pre-tokenizer must end a word, or no token of a BPE vocabulary may have the two adjacent characters next to
each other. The following ids must stay the same with one character less of context, which rules out pre-tokenizers that count characters. Text
without such a place is not cut. `bytes` is cut anywhere.

After the fix, nine texts (prose, digits, equal letters, dashes, spaces, repeated words, DNA, Japanese and hexadecimal) had Transformers' ids with the
tokenizers of GPT-2, SmolLM2, T5 and a multilingual MiniLM.

That left a tokenizer's own regular expression, such as one that takes a whole quotation as a word, which no window of fixed size
excludes. Never cutting with such a tokenizer would put a text file of any size into one process's memory, and those of Llama 3 and Qwen2
have one. So `data/regex_barriers.py` derives from the pattern which characters a match attempt can consume in a row. Between any
other two, matching starts afresh. A cut needs such a barrier on each side within the window, for each pattern, in the text as that
stage of the pipeline receives it. Syntax that is not analyzed has no barriers. Prose, Japanese, hexadecimal and lines of DNA were cut as
often as before with the tokenizers of GPT-2, T5, XLM-R and BERT, and with the pattern of Llama 3.

**Cost.** Text without a cut is tokenized by one process, in memory: 700,000 letters of DNA took 3.0 s instead of 1.2 s, on a busy machine.
A pattern without barriers now leaves every document uncut.

**Test.** `tests/data/test_distant_text.py`, which also checks the barriers of 1,000 random patterns against the library's matches.
