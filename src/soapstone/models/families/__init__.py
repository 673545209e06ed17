"""One module for each model family: its config keys, operators and tensor names."""
