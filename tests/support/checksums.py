"""The checksums of activations, computed by NumPy and by the kernels that claim them."""

import numpy as np

from soapstone.kernels.fused_checksums import STRIPE_COUNT, Offer, record_with_offers


def compute_view_checksum(matrix):
    """Return the checksum of the rows of `matrix`, each padded with zeros to whole words."""
    rows = np.ascontiguousarray(matrix).view(np.uint8)
    words = np.pad(rows, ((0, 0), (0, -rows.shape[1] % 4))).view(np.uint32).reshape(-1)
    return int((words * np.arange(1, 2 * len(words), 2, np.int64)).sum())


def run_with_checksums(call_kernels, operands):
    """Return the checksum that the kernels compute for each operand, or None if they do not."""
    sums = np.zeros((len(operands), STRIPE_COUNT), np.int64)
    offers = {
        id(operand): [Offer(stripes.ctypes.data, 8, 1, False)]
        for operand, stripes in zip(operands, sums, strict=True)
    }
    launches, accepted = record_with_offers(call_kernels, offers)
    for launch in launches:
        launch()
    checksums = []
    for operand, stripes in zip(operands, sums, strict=True):
        is_accepted = (id(operand), False) in accepted
        assert is_accepted or not stripes.any()
        checksums.append(int(stripes.sum()) if is_accepted else None)
    return checksums
