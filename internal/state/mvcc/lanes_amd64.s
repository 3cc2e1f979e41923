//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// COMBINE applies operation to the 16 bytes at offset in the sums at DI and SI, and stores the result in the first.
#define COMBINE(operation, offset) \
	MOVOU     offset(DI)(CX*1), X0; \
	MOVOU     offset(SI)(CX*1), X1; \
	operation X1, X0; \
	MOVOU     X0, offset(DI)(CX*1)

#define COMBINE_ALL(operation) \
	XORL CX, CX; \
loop: \
	COMBINE(operation, 0); \
	COMBINE(operation, 16); \
	COMBINE(operation, 32); \
	COMBINE(operation, 48); \
	ADDQ $64, CX; \
	CMPQ CX, $const_latticeBytes; \
	JB   loop

// func addLanes(sum, other *latticeSum)
TEXT ·addLanes(SB), NOSPLIT, $0-16
	MOVQ sum+0(FP), DI
	MOVQ other+8(FP), SI
	COMBINE_ALL(PADDW)
	RET

// func subtractLanes(sum, other *latticeSum)
TEXT ·subtractLanes(SB), NOSPLIT, $0-16
	MOVQ sum+0(FP), DI
	MOVQ other+8(FP), SI
	COMBINE_ALL(PSUBW)
	RET
