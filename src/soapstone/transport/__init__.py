"""Framed, authenticated TCP."""
