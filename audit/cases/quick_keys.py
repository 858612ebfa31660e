"""X25519 from OpenSSL, for cases that make thousands of handshakes."""

import ctypes

import peer

for function in ("EVP_PKEY_new_raw_private_key", "EVP_PKEY_new_raw_public_key", "EVP_PKEY_CTX_new"):
    getattr(peer.SSL, function).restype = ctypes.c_void_p


def x25519(secret: bytes, point: bytes = bytes([9]) + bytes(31)) -> bytes:
    size, out = ctypes.c_size_t(32), ctypes.create_string_buffer(32)
    own = ctypes.c_void_p(peer.SSL.EVP_PKEY_new_raw_private_key(1034, None, secret, size))
    other = ctypes.c_void_p(peer.SSL.EVP_PKEY_new_raw_public_key(1034, None, point, size))
    context = ctypes.c_void_p(peer.SSL.EVP_PKEY_CTX_new(own, None))
    peer.SSL.EVP_PKEY_derive_init(context)
    peer.SSL.EVP_PKEY_derive_set_peer(context, other)
    peer.SSL.EVP_PKEY_derive(context, out, ctypes.byref(size))
    return out.raw
