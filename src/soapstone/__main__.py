"""`python -m soapstone` is the `soapstone` command."""

from soapstone.cli.main import main

main()
