"""Errors that users see as one message, without a traceback."""


class SoapstoneError(Exception):
    """A failure with a message for the user. Commands exit with status 1."""


class InputError(SoapstoneError):
    """Invalid user input. The message names the file, key and value. Commands exit with 2."""


class DataUnavailableError(SoapstoneError):
    """A frozen input file cannot be read now. The job pauses until it can."""


class DataChangedError(SoapstoneError):
    """A frozen input file no longer matches its fingerprint. The job stops."""


class GradientOverflowError(SoapstoneError):
    """A loss or gradient is non-finite or exceeds the fixed-point limit."""
