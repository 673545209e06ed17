"""The soapstone command."""
