"""Hugging Face configs as graphs, and safetensors import and export."""
