"""Turn parsed documents into the sequences of a token file."""

from bisect import bisect_left

import numpy as np

from soapstone.data.text_pieces import Piece, split_piece
from soapstone.data.token_writer import Sequences
from soapstone.data.tokenizer import ChatSettings, TextEncoder


def encode_documents(documents: list[Piece], encoder: TextEncoder, dtype: str) -> Sequences:
    """Return the ids of each piece, with the encoder's special ids around each document.

    Some tokenizers mark the start of a text, so a piece is encoded after its context, whose ids
    are then dropped.
    """
    pieces = [piece for item in documents for piece in split_piece(item, encoder.is_token_boundary)]
    sequences = encoder.encode_texts([piece.context + piece.text for piece in pieces])
    for index, piece in enumerate(pieces):
        if piece.context:
            sequences[index] = sequences[index][len(encoder.encode_text(piece.context)) :]
    tokens = np.concatenate(sequences or [np.empty(0, dtype)]).astype(dtype)
    lengths = np.array([len(sequence) for sequence in sequences], np.int64)
    ends_document = [piece.ends_document for piece in pieces]
    starts_document = [piece.starts_document for piece in pieces]
    for token_id in reversed(encoder.start_ids) if pieces else ():
        tokens = np.insert(tokens, (np.cumsum(lengths) - lengths)[starts_document], token_id)
        lengths += starts_document
    for token_id in encoder.end_ids if pieces else ():
        tokens = np.insert(tokens, np.cumsum(lengths)[ends_document], token_id)
        lengths += ends_document
    return Sequences(tokens, None, lengths, np.array(ends_document, np.bool_))


def encode_chats(chats: list[Piece], settings: ChatSettings, dtype: str) -> Sequences:
    """Return the ids of each chat, with a mask of the tokens that overlap its `target_spans`."""
    tokens = [np.empty(0, dtype)]
    masks = [np.empty(0, np.bool_)]
    encodings = settings.encode_with_offsets([chat.text for chat in chats])
    for chat, encoding in zip(chats, encodings, strict=True):
        indices = range(len(encoding))
        get_offsets = encoding.token_to_chars
        tokens.append(np.array(encoding.ids, dtype))
        masks.append(np.zeros(len(indices), np.bool_))
        for start, stop in chat.target_spans:
            first = bisect_left(indices, (start,), key=get_offsets)
            while first and get_offsets(first - 1)[1] > start:
                first -= 1
            masks[-1][first : bisect_left(indices, (stop,), key=get_offsets)] = True
    lengths = np.array([len(ids) for ids in tokens[1:]], np.int64)
    ends_document = np.ones(len(chats), np.bool_)
    return Sequences(np.concatenate(tokens), np.concatenate(masks), lengths, ends_document)
