"""Soapstone trains transformers on CPU clusters with searched plans and durable steps."""
