//go:build !purego

#include "textflag.h"

// The state is in Z0 to Z7, the schedule in Z16 to Z31, and Z8 to Z11 are scratch. Lane i belongs to message i.

// TRANSPOSE swaps the rows and columns of 4 by 4 words, in each quarter of four registers.
#define TRANSPOSE(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8    \
	VPUNPCKHDQ  b, a, Z9    \
	VPUNPCKLDQ  d, c, Z10   \
	VPUNPCKHDQ  d, c, Z11   \
	VPUNPCKLQDQ Z10, Z8, a  \
	VPUNPCKHQDQ Z10, Z8, b  \
	VPUNPCKLQDQ Z11, Z9, c  \
	VPUNPCKHQDQ Z11, Z9, d

// ROW reads 16 bytes of every fourth message, from the ith on. SI has their addresses, and BX the block's offset.
#define ROW(at, i, w) \
	MOVQ            (8*i)(SI), R10         \
	MOVQ            (8*i+32)(SI), R11      \
	MOVQ            (8*i+64)(SI), R12      \
	MOVQ            (8*i+96)(SI), R13      \
	VBROADCASTI32X4 at(R10)(BX*1), w       \
	VINSERTI32X4    $1, at(R11)(BX*1), w, w \
	VINSERTI32X4    $2, at(R12)(BX*1), w, w \
	VINSERTI32X4    $3, at(R13)(BX*1), w, w

#define ROWS(at, w0, w1, w2, w3) \
	ROW(at, 0, w0) \
	ROW(at, 1, w1) \
	ROW(at, 2, w2) \
	ROW(at, 3, w3)

// WORDS turns four rows into four words of each message.
#define WORDS(w0, w1, w2, w3) \
	VPSHUFB Z12, w0, w0 \
	VPSHUFB Z12, w1, w1 \
	VPSHUFB Z12, w2, w2 \
	VPSHUFB Z12, w3, w3 \
	TRANSPOSE(w0, w1, w2, w3)

// TAIL sets the bits of Z8, and then flips those of Z9.
#define TAIL(w) VPTERNLOGD $0x56, Z9, Z8, w

#define UNROW(at, i, w) \
	VPSHUFB       Z12, w, w                 \
	VEXTRACTI32X4 $0, w, (at+i*32)(DI)      \
	VEXTRACTI32X4 $1, w, (at+(i+4)*32)(DI)  \
	VEXTRACTI32X4 $2, w, (at+(i+8)*32)(DI)  \
	VEXTRACTI32X4 $3, w, (at+(i+12)*32)(DI)

// STORE writes four words of each hash.
#define STORE(at, a, b, c, d) \
	TRANSPOSE(a, b, c, d) \
	UNROW(at, 0, a)       \
	UNROW(at, 1, b)       \
	UNROW(at, 2, c)       \
	UNROW(at, 3, d)

// ADDSIGMA adds the exclusive or of two rotations of x and Z10.
#define ADDSIGMA(m, n, x, to) \
	VPRORD     $m, x, Z8          \
	VPRORD     $n, x, Z9          \
	VPTERNLOGD $0x96, Z10, Z9, Z8 \
	VPADDD     Z8, to, to

// ADDLOGIC adds a bitwise function of three words, given its table.
#define ADDLOGIC(table, x, y, z, to) \
	VMOVDQA32  x, Z11           \
	VPTERNLOGD $table, z, y, Z11 \
	VPADDD     Z11, to, to

#define ROUND(i, a, b, c, d, e, f, g, h, w) \
	VPADDD.BCST (4*i)(AX), h, h \
	VPADDD      w, h, h         \
	ADDLOGIC(0xca, e, f, g, h)  \
	VPRORD      $25, e, Z10     \
	ADDSIGMA(6, 11, e, h)       \
	VPADDD      h, d, d         \
	ADDLOGIC(0xe8, a, b, c, h)  \
	VPRORD      $22, a, Z10     \
	ADDSIGMA(2, 13, a, h)

// EXTEND replaces the oldest word, w0, by the next.
#define EXTEND(w0, w1, w9, w14) \
	VPSRLD $3, w1, Z10        \
	ADDSIGMA(7, 18, w1, w0)   \
	VPADDD w9, w0, w0         \
	VPSRLD $10, w14, Z10      \
	ADDSIGMA(17, 19, w14, w0)

// FEED ends a block, in the lanes of K1.
#define FEED(i, state) \
	VMOVDQU32 (64*i)(SP), Z8    \
	VPADDD    state, Z8, K1, Z8 \
	VMOVDQA32 Z8, state

// func sumSixteen(sums *[together]Hash, messages *[together]*byte, blocks *[together]uint32, most int, tails *tails)
TEXT ·sumSixteen(SB), 0, $512-40
	MOVQ            sums+0(FP), DI
	MOVQ            messages+8(FP), SI
	MOVQ            tails+32(FP), R8
	XORL            BX, BX
	MOVQ            blocks+16(FP), AX
	VMOVDQU32       (AX), Z13
	VBROADCASTI32X4 ·byteSwap(SB), Z12
	VPBROADCASTD    ·initial+12(SB), Z0
	VPBROADCASTD    ·initial+8(SB), Z1
	VPBROADCASTD    ·initial+28(SB), Z2
	VPBROADCASTD    ·initial+24(SB), Z3
	VPBROADCASTD    ·initial+4(SB), Z4
	VPBROADCASTD    ·initial+0(SB), Z5
	VPBROADCASTD    ·initial+20(SB), Z6
	VPBROADCASTD    ·initial+16(SB), Z7
	XORL            CX, CX

block:
	VMOVDQU32 Z0, 0(SP)
	VMOVDQU32 Z1, 64(SP)
	VMOVDQU32 Z2, 128(SP)
	VMOVDQU32 Z3, 192(SP)
	VMOVDQU32 Z4, 256(SP)
	VMOVDQU32 Z5, 320(SP)
	VMOVDQU32 Z6, 384(SP)
	VMOVDQU32 Z7, 448(SP)
	ROWS(0, Z16, Z17, Z18, Z19)
	WORDS(Z16, Z17, Z18, Z19)
	ROWS(16, Z20, Z21, Z22, Z23)
	WORDS(Z20, Z21, Z22, Z23)
	ROWS(32, Z24, Z25, Z26, Z27)
	WORDS(Z24, Z25, Z26, Z27)
	ROWS(48, Z28, Z29, Z30, Z31)
	VBROADCASTI32X4 (R8), Z8
	VBROADCASTI32X4 16(R8), Z9
	TAIL(Z28)
	TAIL(Z29)
	TAIL(Z30)
	TAIL(Z31)
	WORDS(Z28, Z29, Z30, Z31)
	LEAQ ·roundConstants(SB), AX
	MOVL $3, DX

sixteen:
	ROUND(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16)
	EXTEND(Z16, Z17, Z25, Z30)
	ROUND(1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17)
	EXTEND(Z17, Z18, Z26, Z31)
	ROUND(2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18)
	EXTEND(Z18, Z19, Z27, Z16)
	ROUND(3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19)
	EXTEND(Z19, Z20, Z28, Z17)
	ROUND(4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20)
	EXTEND(Z20, Z21, Z29, Z18)
	ROUND(5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21)
	EXTEND(Z21, Z22, Z30, Z19)
	ROUND(6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22)
	EXTEND(Z22, Z23, Z31, Z20)
	ROUND(7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23)
	EXTEND(Z23, Z24, Z16, Z21)
	ROUND(8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24)
	EXTEND(Z24, Z25, Z17, Z22)
	ROUND(9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25)
	EXTEND(Z25, Z26, Z18, Z23)
	ROUND(10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26)
	EXTEND(Z26, Z27, Z19, Z24)
	ROUND(11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27)
	EXTEND(Z27, Z28, Z20, Z25)
	ROUND(12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28)
	EXTEND(Z28, Z29, Z21, Z26)
	ROUND(13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29)
	EXTEND(Z29, Z30, Z22, Z27)
	ROUND(14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30)
	EXTEND(Z30, Z31, Z23, Z28)
	ROUND(15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31)
	EXTEND(Z31, Z16, Z24, Z29)
	ADDQ $64, AX
	DECL DX
	JNZ  sixteen

	ROUND(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16)
	ROUND(1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17)
	ROUND(2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18)
	ROUND(3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19)
	ROUND(4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20)
	ROUND(5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21)
	ROUND(6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22)
	ROUND(7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23)
	ROUND(8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24)
	ROUND(9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25)
	ROUND(10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26)
	ROUND(11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27)
	ROUND(12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28)
	ROUND(13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29)
	ROUND(14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30)
	ROUND(15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31)
	VPBROADCASTD CX, Z8
	VPCMPGTD     Z8, Z13, K1
	FEED(0, Z0)
	FEED(1, Z1)
	FEED(2, Z2)
	FEED(3, Z3)
	FEED(4, Z4)
	FEED(5, Z5)
	FEED(6, Z6)
	FEED(7, Z7)
	ADDQ $64, BX
	ADDQ $32, R8
	INCQ CX
	CMPQ CX, most+24(FP)
	JB   block

	STORE(0, Z0, Z1, Z2, Z3)
	STORE(16, Z4, Z5, Z6, Z7)
	VZEROUPPER
	RET
