"""Capture the message of an expected exception."""


def get_exception_text(error_type, function, *arguments):
    """Return the message of the `error_type` that `function` raises, or an empty string."""
    try:
        function(*arguments)
    except error_type as error:
        return str(error)
    return ""
