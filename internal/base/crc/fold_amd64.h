// CRC-32C by folding, for a vector of any width. fold256_amd64.s and fold512_amd64.s each name their registers and
// instructions, and include this. Multiplying 16 bytes by a power of x, and adding them to bytes that much later,
// shortens a message and keeps its CRC. V0 to V3 take turns at that, so that none waits for its own product.

// FOLD moves v on by FACTORS, and adds next.
#define FOLD(v, next) \
	VPCLMULQDQ $0x00, FACTORS, v, T; \
	VPCLMULQDQ $0x11, FACTORS, v, v; \
	XOR_BOTH(next, T, v)

// AHEAD asks for a cache line at the same place in the next block, which is DX further on.
#define AHEAD(line) PREFETCHT0 (64*line)(SI)(DX*1)

// func fold(state uint32, block, next *[4096]byte, by *factors) uint32
TEXT NAME(SB), NOSPLIT, $64-36
	MOVL      state+0(FP), AX
	MOVQ      block+8(FP), SI
	MOVQ      next+16(FP), DX
	MOVQ      by+24(FP), BX
	SUBQ      SI, DX
	LEAQ      (const_BlockSize-4*WIDTH)(SI), CX // the last four vectors
	BROADCAST (BX), FACTORS
	VMOVD     AX, X0                            // this clears the rest of V0
	XOR       (SI), V0, V0
	MOVE      (1*WIDTH)(SI), V1
	MOVE      (2*WIDTH)(SI), V2
	MOVE      (3*WIDTH)(SI), V3
	FOUR_AHEAD

loop:
	ADDQ $(4*WIDTH), SI
	FOUR_AHEAD
	FOLD(V0, (0*WIDTH)(SI))
	FOLD(V1, (1*WIDTH)(SI))
	FOLD(V2, (2*WIDTH)(SI))
	FOLD(V3, (3*WIDTH)(SI))
	CMPQ SI, CX
	JNE  loop

	BROADCAST 16(BX), FACTORS
	FOLD(V0, V1)
	FOLD(V0, V2)
	FOLD(V0, V3)

	// The vector that is left has the block's CRC, from a state of zero.
	MOVE V0, (SP)
	VZEROUPPER
	XORL AX, AX
	XORL CX, CX

finish:
	CRC32Q (SP)(CX*1), AX
	ADDQ   $8, CX
	CMPQ   CX, $WIDTH
	JNE    finish

	MOVL AX, ret+32(FP)
	RET
