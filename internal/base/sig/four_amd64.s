//go:build !purego

#include "textflag.h"

// A number is ten limbs of 26 and 25 bits in turn, each in a register with a lane for each of four numbers.
// A product's limbs pass those widths by under 2^18. A sum or difference of two products is not carried, so its limbs
// are up to three times as large. The multiplier reads 32 bits, which hold 19 times such a limb, and its sums stay under 2^63.

DATA constants<>+0(SB)/8, $0x3ffffff
DATA constants<>+8(SB)/8, $0x1ffffff
DATA constants<>+16(SB)/8, $19
DATA constants<>+24(SB)/8, $0x7ffffda // the lowest limb of 2p
DATA constants<>+32(SB)/8, $0x3fffffe // each odd one
DATA constants<>+40(SB)/8, $0x7fffffe // and each other
DATA constants<>+48(SB)/8, $1         // the bits that stand for the lanes
DATA constants<>+56(SB)/8, $2
DATA constants<>+64(SB)/8, $4
DATA constants<>+72(SB)/8, $8
GLOBL constants<>(SB), RODATA|NOPTR, $80

#define LOW26 Y13
#define LOW25 Y14
#define MASKS \
	VPBROADCASTQ constants<>+0(SB), LOW26 \
	VPBROADCASTQ constants<>+8(SB), LOW25

// COPY puts a limb of b at BX, and 19 times as much ten places before, for the products that pass 2^255.
#define COPY(i) \
	VMOVDQU  (32*i)(DX), Y10 \
	VPMULUDQ Y12, Y10, Y11   \
	VMOVDQA  Y10, (32*i)(BX) \
	VMOVDQA  Y11, (32*i-320)(BX)

#define TIMES(at, limb, sum) \
	VPMULUDQ (32*at)(BX), limb, Y12 \
	VPADDQ   Y12, sum, sum

// ROW adds the products of a's ith limb, which is in Y10.
#define ROW(i, forEven) \
	TIMES((0-i), forEven, Y0) \
	TIMES((1-i), Y10, Y1)     \
	TIMES((2-i), forEven, Y2) \
	TIMES((3-i), Y10, Y3)     \
	TIMES((4-i), forEven, Y4) \
	TIMES((5-i), Y10, Y5)     \
	TIMES((6-i), forEven, Y6) \
	TIMES((7-i), Y10, Y7)     \
	TIMES((8-i), forEven, Y8) \
	TIMES((9-i), Y10, Y9)

#define EVEN(i) \
	VMOVDQU (32*i)(SI), Y10 \
	ROW(i, Y10)

// The product of two odd limbs begins a bit above its place, and so counts twice.
#define ODD(i) \
	VMOVDQU (32*i)(SI), Y10 \
	VPADDQ  Y10, Y10, Y11   \
	ROW(i, Y11)

#define CLEAR(a, b) \
	VPXOR a, a, a \
	VPXOR b, b, b

#define CARRY(bits, mask, limb, next) \
	VPSRLQ $bits, limb, Y12 \
	VPAND  mask, limb, limb \
	VPADDQ Y12, next, next

#define STORE \
	VMOVDQU Y0, (DI)    \
	VMOVDQU Y1, 32(DI)  \
	VMOVDQU Y2, 64(DI)  \
	VMOVDQU Y3, 96(DI)  \
	VMOVDQU Y4, 128(DI) \
	VMOVDQU Y5, 160(DI) \
	VMOVDQU Y6, 192(DI) \
	VMOVDQU Y7, 224(DI) \
	VMOVDQU Y8, 256(DI) \
	VMOVDQU Y9, 288(DI)

// func multiplyFour(product, a, b *numbers)
TEXT ·multiplyFour(SB), NOSPLIT, $672-24
	MOVQ         a+8(FP), SI
	MOVQ         b+16(FP), DX
	MOVQ         product+0(FP), DI
	LEAQ         351(SP), BX
	ANDQ         $~31, BX
	VPBROADCASTQ constants<>+16(SB), Y12
	COPY(0)
	COPY(1)
	COPY(2)
	COPY(3)
	COPY(4)
	COPY(5)
	COPY(6)
	COPY(7)
	COPY(8)
	COPY(9)
	CLEAR(Y0, Y1)
	CLEAR(Y2, Y3)
	CLEAR(Y4, Y5)
	CLEAR(Y6, Y7)
	CLEAR(Y8, Y9)
	EVEN(0)
	ODD(1)
	EVEN(2)
	ODD(3)
	EVEN(4)
	ODD(5)
	EVEN(6)
	ODD(7)
	EVEN(8)
	ODD(9)

	// Two chains of carries run side by side.
	MASKS
	CARRY(26, LOW26, Y0, Y1)
	CARRY(26, LOW26, Y4, Y5)
	CARRY(25, LOW25, Y1, Y2)
	CARRY(25, LOW25, Y5, Y6)
	CARRY(26, LOW26, Y2, Y3)
	CARRY(26, LOW26, Y6, Y7)
	CARRY(25, LOW25, Y3, Y4)
	CARRY(25, LOW25, Y7, Y8)
	CARRY(26, LOW26, Y4, Y5)
	CARRY(26, LOW26, Y8, Y9)

	// What passes 2^255 comes back as 19 times as much.
	CARRY(25, LOW25, Y9, Y0)
	VPADDQ Y12, Y12, Y10
	VPSLLQ $4, Y12, Y12
	VPADDQ Y10, Y0, Y0
	VPADDQ Y12, Y0, Y0
	CARRY(26, LOW26, Y0, Y1)
	STORE
	VZEROUPPER
	RET

#define BOTH(i, twiceP) \
	VMOVDQU (32*i)(SI), Y0 \
	VMOVDQU (32*i)(DX), Y1 \
	VPADDQ  Y1, Y0, Y2     \
	VPADDQ  twiceP, Y0, Y0 \
	VPSUBQ  Y1, Y0, Y0     \
	VMOVDQU Y2, (32*i)(SI) \
	VMOVDQU Y0, (32*i)(DX)

// func addSubFour(a, b *numbers)
TEXT ·addSubFour(SB), NOSPLIT, $0-16
	MOVQ         a+0(FP), SI
	MOVQ         b+8(FP), DX
	VPBROADCASTQ constants<>+24(SB), Y3
	VPBROADCASTQ constants<>+32(SB), Y4
	VPBROADCASTQ constants<>+40(SB), Y5
	BOTH(0, Y3)
	BOTH(1, Y4)
	BOTH(2, Y5)
	BOTH(3, Y4)
	BOTH(4, Y5)
	BOTH(5, Y4)
	BOTH(6, Y5)
	BOTH(7, Y4)
	BOTH(8, Y5)
	BOTH(9, Y4)
	VZEROUPPER
	RET

#define SWAP(i) \
	VMOVDQU   (32*i)(SI), Y0 \
	VMOVDQU   (32*i)(DX), Y1 \
	VBLENDVPD Y4, Y1, Y0, Y2 \
	VBLENDVPD Y4, Y0, Y1, Y3 \
	VMOVDQU   Y2, (32*i)(SI) \
	VMOVDQU   Y3, (32*i)(DX)

// func swapFour(a, b *numbers, lanes uint16)
TEXT ·swapFour(SB), NOSPLIT, $0-18
	MOVQ         a+0(FP), SI
	MOVQ         b+8(FP), DX
	MOVWQZX      lanes+16(FP), AX
	VMOVQ        AX, X4
	VPBROADCASTQ X4, Y4
	VPAND        constants<>+48(SB), Y4, Y4
	VPCMPEQQ     constants<>+48(SB), Y4, Y4
	SWAP(0)
	SWAP(1)
	SWAP(2)
	SWAP(3)
	SWAP(4)
	SWAP(5)
	SWAP(6)
	SWAP(7)
	SWAP(8)
	SWAP(9)
	VZEROUPPER
	RET

// WORDS takes two neighbouring words of 64 bits from each of four addends.
#define WORDS(at, first, second) \
	VMOVDQU     (at)(AX), X10         \
	VMOVDQU     (at)(BX), X11         \
	VINSERTI128 $1, (at)(CX), Y10, Y10 \
	VINSERTI128 $1, (at)(DX), Y11, Y11 \
	VPUNPCKLQDQ Y11, Y10, first       \
	VPUNPCKHQDQ Y11, Y10, second

#define LIMB(down, word, mask, limb) \
	VPSRLQ $down, word, limb \
	VPAND  mask, limb, limb

// JOIN makes a limb of the top 13 bits of one word and the bottom of the next.
#define JOIN(low, high, mask, limb) \
	VPSRLQ $51, low, limb  \
	VPSLLQ $13, high, Y10  \
	VPOR   Y10, limb, limb \
	VPAND  mask, limb, limb

// SPREAD turns the 32 bytes at one offset of four addends into their limbs.
#define SPREAD(at) \
	WORDS(at, Y0, Y4)       \
	WORDS(at+16, Y5, Y9)    \
	LIMB(26, Y0, LOW25, Y1) \
	JOIN(Y0, Y4, LOW26, Y2) \
	LIMB(13, Y4, LOW25, Y3) \
	LIMB(25, Y5, LOW26, Y6) \
	JOIN(Y5, Y9, LOW25, Y7) \
	LIMB(12, Y9, LOW26, Y8) \
	VPAND  LOW26, Y0, Y0    \
	VPSRLQ $38, Y4, Y4      \
	VPAND  LOW25, Y5, Y5    \
	VPSRLQ $38, Y9, Y9      \
	STORE                   \
	ADDQ   $320, DI

// LANE reads the address of a lane's addend, and has the processor fetch the one that will be needed later.
#define LANE(i, address) \
	MOVQ       (8*i)(R12), address \
	PREFETCHT0 (address)           \
	PREFETCHT0 95(address)         \
	MOVQ       (8*i)(SI), address

// func spreadFour(to *[3]numbers, now, later *[8]*addend)
TEXT ·spreadFour(SB), NOSPLIT, $0-24
	MOVQ to+0(FP), DI
	MOVQ now+8(FP), SI
	MOVQ later+16(FP), R12
	MASKS
	LANE(0, AX)
	LANE(1, BX)
	LANE(2, CX)
	LANE(3, DX)
	SPREAD(0)
	SPREAD(32)
	SPREAD(64)
	VZEROUPPER
	RET
