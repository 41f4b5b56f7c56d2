"""Ed25519 signatures, judged by ZIP-215 as the nodes judge them."""

import functools
from hashlib import sha512

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

_P, _ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_Point = tuple[int, int, int, int]  # in the extended coordinates of RFC 8032

_public_key = functools.lru_cache(1024)(Ed25519PublicKey.from_public_bytes)


def verifies(key: bytes, message: bytes, signature: bytes) -> bool:
    """Reports whether key has signed message."""
    try:
        _public_key(key).verify(signature, message)
    except InvalidSignature:
        # The library refuses some that the nodes accept. One witness could stop this worker by signing so.
        return _verifies_with_cofactor(key, message, signature)
    return True


def _verifies_with_cofactor(key: bytes, message: bytes, signature: bytes) -> bool:
    base, public, nonce = _point(b"\x58" + b"\x66" * 31), _point(key), _point(signature[:32])
    s = int.from_bytes(signature[32:], "little")
    if not (base and public and nonce) or len(signature) != 64 or s >= _ORDER:
        return False
    k = int.from_bytes(sha512(signature[:32] + key + message).digest(), "little") % _ORDER
    x1, y1, z1, _ = _times(8 * s, base)
    x2, y2, z2, _ = _times(8, _sum(nonce, _times(k, public)))
    return (x1 * z2 - x2 * z1) % _P == 0 and (y1 * z2 - y2 * z1) % _P == 0


def _point(encoded: bytes) -> _Point | None:
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    x = pow(square, (_P + 3) // 8, _P)
    if x * x % _P != square:
        x = x * pow(2, (_P - 1) // 4, _P) % _P
    if x * x % _P != square:
        return None
    x = x if x % 2 == sign else -x
    return x, y, 1, x * y % _P


def _sum(p: _Point, q: _Point) -> _Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]), (p[1] + p[0]) * (q[1] + q[0])
    c, d = 2 * p[3] * q[3] * _D, 2 * p[2] * q[2]
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _P, g * h % _P, f * g % _P, e * h % _P


def _times(n: int, point: _Point) -> _Point:
    result = 0, 1, 1, 0
    for bit in bin(n)[2:]:
        result = _sum(result, result)
        if bit == "1":
            result = _sum(result, point)
    return result
