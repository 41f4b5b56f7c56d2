//go:build !purego

#include "textflag.h"

// A number is five limbs of 51 bits, each in a register with a lane for each of eight numbers.
// Every function leaves limbs of under 2^51 + 2^16. The multiplier reads 52 bits, and 2p is above any such limb.

#define LOAD(from, a, b, c, d, e) \
	VMOVDQU64 (from), a    \
	VMOVDQU64 64(from), b  \
	VMOVDQU64 128(from), c \
	VMOVDQU64 192(from), d \
	VMOVDQU64 256(from), e

#define STORE(to, a, b, c, d, e) \
	VMOVDQU64 a, (to)    \
	VMOVDQU64 b, 64(to)  \
	VMOVDQU64 c, 128(to) \
	VMOVDQU64 d, 192(to) \
	VMOVDQU64 e, 256(to)

DATA constants<>+0(SB)/8, $0x7ffffffffffff
DATA constants<>+8(SB)/8, $19
DATA constants<>+16(SB)/8, $0xfffffffffffda // the lowest limb of 2p
DATA constants<>+24(SB)/8, $0xffffffffffffe // and each other
GLOBL constants<>(SB), RODATA|NOPTR, $32

#define MASK Z30
#define NINETEEN Z31
#define CONSTANTS \
	VPBROADCASTQ constants<>+0(SB), MASK \
	VPBROADCASTQ constants<>+8(SB), NINETEEN

#define SPLIT(limb, over) \
	VPSRLQ $51, limb, over \
	VPANDQ MASK, limb, limb

// CARRY takes limbs of up to 62 bits. What passes 2^255 comes back as 19 times as much.
#define CARRY(a, b, c, d, e) \
	SPLIT(a, Z0)     \
	SPLIT(b, Z1)     \
	SPLIT(c, Z2)     \
	SPLIT(d, Z3)     \
	SPLIT(e, Z4)     \
	VPADDQ Z0, b, b  \
	VPADDQ Z1, c, c  \
	VPADDQ Z2, d, d  \
	VPADDQ Z3, e, e  \
	VPMADD52LUQ NINETEEN, Z4, a

#define CLEAR(a, b, c) \
	VPXORQ a, a, a \
	VPXORQ b, b, b \
	VPXORQ c, c, c

#define TIMES(x, y, low, high) \
	VPMADD52LUQ x, y, low \
	VPMADD52HUQ x, y, high

// ROW adds the products of one limb with Z0 to Z4.
#define ROW(x, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	TIMES(x, Z0, l0, h0) \
	TIMES(x, Z1, l1, h1) \
	TIMES(x, Z2, l2, h2) \
	TIMES(x, Z3, l3, h3) \
	TIMES(x, Z4, l4, h4)

// JOIN adds a high half to the next limb. It begins at bit 52, and so counts twice.
#define JOIN(high, next) \
	VPADDQ high, high, high \
	VPADDQ high, next, next

// FOLD adds 19 times a limb to the one that is five lower.
#define FOLD(high, low) \
	VPADDQ high, low, low   \
	VPADDQ high, high, high \
	VPADDQ high, low, low   \
	VPSLLQ $3, high, high   \
	VPADDQ high, low, low

// func multiplyEight(product, a, b *numbers)
TEXT ·multiplyEight(SB), NOSPLIT, $0-24
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ product+0(FP), DI
	CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)

	// The low halves are summed in Z16 to Z24, and the high ones in Z10 to Z14 and Z25 to Z28. Go keeps X15 at zero.
	CLEAR(Z16, Z17, Z18)
	CLEAR(Z19, Z20, Z21)
	CLEAR(Z22, Z23, Z24)
	CLEAR(Z10, Z11, Z12)
	CLEAR(Z13, Z14, Z25)
	CLEAR(Z26, Z27, Z28)
	ROW(Z5, Z16, Z17, Z18, Z19, Z20, Z10, Z11, Z12, Z13, Z14)
	ROW(Z6, Z17, Z18, Z19, Z20, Z21, Z11, Z12, Z13, Z14, Z25)
	ROW(Z7, Z18, Z19, Z20, Z21, Z22, Z12, Z13, Z14, Z25, Z26)
	ROW(Z8, Z19, Z20, Z21, Z22, Z23, Z13, Z14, Z25, Z26, Z27)
	ROW(Z9, Z20, Z21, Z22, Z23, Z24, Z14, Z25, Z26, Z27, Z28)
	JOIN(Z10, Z17)
	JOIN(Z11, Z18)
	JOIN(Z12, Z19)
	JOIN(Z13, Z20)
	JOIN(Z14, Z21)
	JOIN(Z25, Z22)
	JOIN(Z26, Z23)
	JOIN(Z27, Z24)
	VPADDQ Z28, Z28, Z28

	// Each of the ten limbs is now under 2^56.
	FOLD(Z21, Z16)
	FOLD(Z22, Z17)
	FOLD(Z23, Z18)
	FOLD(Z24, Z19)
	FOLD(Z28, Z20)
	CARRY(Z16, Z17, Z18, Z19, Z20)
	STORE(DI, Z16, Z17, Z18, Z19, Z20)
	VZEROUPPER
	RET

#define BOTH(at, twiceP, sum, difference) \
	VMOVDQU64 at(SI), Z0            \
	VMOVDQU64 at(DX), Z1            \
	VPADDQ    Z1, Z0, sum           \
	VPADDQ    twiceP, Z0, Z0        \
	VPSUBQ    Z1, Z0, difference

// func addSubEight(a, b *numbers)
TEXT ·addSubEight(SB), NOSPLIT, $0-16
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DX
	CONSTANTS
	VPBROADCASTQ constants<>+16(SB), Z28
	VPBROADCASTQ constants<>+24(SB), Z29
	BOTH(0, Z28, Z16, Z21)
	BOTH(64, Z29, Z17, Z22)
	BOTH(128, Z29, Z18, Z23)
	BOTH(192, Z29, Z19, Z24)
	BOTH(256, Z29, Z20, Z25)
	CARRY(Z16, Z17, Z18, Z19, Z20)
	CARRY(Z21, Z22, Z23, Z24, Z25)
	STORE(SI, Z16, Z17, Z18, Z19, Z20)
	STORE(DX, Z21, Z22, Z23, Z24, Z25)
	VZEROUPPER
	RET

#define SWAP(at) \
	VMOVDQU64 at(SI), Z0     \
	VMOVDQU64 at(DX), Z1     \
	VPBLENDMQ Z1, Z0, K1, Z2 \
	VPBLENDMQ Z0, Z1, K1, Z3 \
	VMOVDQU64 Z2, at(SI)     \
	VMOVDQU64 Z3, at(DX)

// func swapEight(a, b *numbers, lanes uint16)
TEXT ·swapEight(SB), NOSPLIT, $0-18
	MOVQ  a+0(FP), SI
	MOVQ  b+8(FP), DX
	KMOVW lanes+16(FP), K1
	SWAP(0)
	SWAP(64)
	SWAP(128)
	SWAP(192)
	SWAP(256)
	VZEROUPPER
	RET

// LIMB joins the top of one word of 64 bits to the bottom of the next.
#define LIMB(down, low, up, high, limb) \
	VPSRLQ     $down, low, limb \
	VPSLLQ     $up, high, Z8    \
	VPTERNLOGQ $0xa8, MASK, Z8, limb

// SPREAD turns the 32 bytes at one offset of eight addends into their limbs.
#define SPREAD(at) \
	VMOVDQU      at(AX), Y0          \
	VMOVDQU      at(BX), Y1          \
	VMOVDQU      at(R8), Y2          \
	VMOVDQU      at(R9), Y3          \
	VINSERTI64X4 $1, at(CX), Z0, Z0  \
	VINSERTI64X4 $1, at(DX), Z1, Z1  \
	VINSERTI64X4 $1, at(R10), Z2, Z2 \
	VINSERTI64X4 $1, at(R11), Z3, Z3 \
	VPUNPCKLQDQ  Z1, Z0, Z4          \
	VPUNPCKHQDQ  Z1, Z0, Z5          \
	VPUNPCKLQDQ  Z3, Z2, Z6          \
	VPUNPCKHQDQ  Z3, Z2, Z7          \
	VSHUFI64X2   $0x88, Z6, Z4, Z0   \
	VSHUFI64X2   $0x88, Z7, Z5, Z1   \
	VSHUFI64X2   $0xdd, Z6, Z4, Z2   \
	VSHUFI64X2   $0xdd, Z7, Z5, Z3   \
	VPANDQ       MASK, Z0, Z16       \
	LIMB(51, Z0, 13, Z1, Z17)        \
	LIMB(38, Z1, 26, Z2, Z18)        \
	LIMB(25, Z2, 39, Z3, Z19)        \
	VPSRLQ       $12, Z3, Z20        \
	STORE(DI, Z16, Z17, Z18, Z19, Z20) \
	ADDQ         $320, DI

// LANE reads the address of a lane's addend, and has the processor fetch the one that will be needed later.
#define LANE(i, address) \
	MOVQ       (8*i)(R12), address \
	PREFETCHT0 (address)           \
	PREFETCHT0 95(address)         \
	MOVQ       (8*i)(SI), address

// func spreadEight(to *[3]numbers, now, later *[8]*addend)
TEXT ·spreadEight(SB), NOSPLIT, $0-24
	MOVQ to+0(FP), DI
	MOVQ now+8(FP), SI
	MOVQ later+16(FP), R12
	CONSTANTS
	LANE(0, AX)
	LANE(1, BX)
	LANE(2, CX)
	LANE(3, DX)
	LANE(4, R8)
	LANE(5, R9)
	LANE(6, R10)
	LANE(7, R11)
	SPREAD(0)
	SPREAD(32)
	SPREAD(64)
	VZEROUPPER
	RET
