#include "textflag.h"

// func prefetchRange(start unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next_line:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next_line
	RET
