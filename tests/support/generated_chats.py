"""Random chats whose every text has a unique word that names its owner, such as `reply7x`."""

import itertools
import random

_DECORATIONS = (
    "{}",
    "{}",
    " {} \n",
    '{} "\u6771"\n\nb\\',
    "<answer>{}</answer>",
    "{} </s> a",
    "4{}",
)
_TOOL_ARGUMENTS = {"get_time": ("zone",), "get_weather": ("city", "unit"), "ping": ()}


def generate_record(seed, has_parts=False):
    """Return a chat record of up to three exchanges. `has_parts` makes each content a list."""
    generator = random.Random(seed)
    numbers = itertools.count()

    def build_text(owner):
        return generator.choice(_DECORATIONS).format(f"{owner}{next(numbers)}x")

    def build_message(role, text):
        return {"role": role, "content": [{"type": "text", "text": text}] if has_parts else text}

    def build_reply(text):
        key = generator.choice(
            [None] * 4 + ["content", "reasoning_content", "thinking", "reasoning"]
        )
        if key == "content":
            return build_message(
                "assistant", f"<think>\n{build_text('thought')}\n</think>\n\n{text}"
            )
        return build_message("assistant", text) | ({key: build_text("thought")} if key else {})

    def build_call(name):
        arguments = {key: build_text("reply") for key in _TOOL_ARGUMENTS[name]}
        function = {"name": name, "arguments": arguments}
        return {"id": f"call{next(numbers):05}", "type": "function", "function": function}

    names = generator.sample(sorted(_TOOL_ARGUMENTS), generator.choice([0, 0, 1, 2]))
    messages = [build_message("system", build_text("system"))] * (generator.random() < 0.3)
    for _ in range(generator.randint(1, 3)):
        messages.append(build_message("user", build_text("user")))
        for _ in range(generator.randint(0, 2) if names else 0):
            calls = [build_call(name) for name in names[: generator.choice([1, 1, 2])]]
            contents = [{}, {"content": None}, build_reply(""), build_reply(build_text("reply"))]
            messages.append(
                {"role": "assistant"} | generator.choice(contents) | {"tool_calls": calls}
            )
            for call in calls:
                result = build_message("tool", build_text("result") * (generator.random() < 0.9))
                messages.append(result | {"tool_call_id": call["id"]})
        messages.append(build_reply(build_text("reply") * (generator.random() < 0.9)))
    return {"messages": messages} | ({"tools": list(map(_build_tool, names))} if names else {})


def _build_tool(name):
    properties = {key: {"type": "string", "description": key} for key in _TOOL_ARGUMENTS[name]}
    parameters = {"type": "object", "properties": properties}
    function = {"name": name, "description": "tool0x", "parameters": parameters}
    return {"type": "function", "function": function}
