//go:build !wazero

#include "go_asm.h"
#include "textflag.h"

// Only resume and routines are called from Go. The others run on a guest's stack, with its registers (frame.go).
#define STATE(offset) (offset-state__size)(R15)

// func resume(base unsafe.Pointer)
TEXT ·resume(SB), NOSPLIT|NOFRAME, $0-8
	MOVQ base+0(FP), R15
	MOVQ SP, STATE(state_hostSP)
	MOVQ BP, STATE(state_hostBP)
	MOVQ STATE(state_registers+0), BX
	MOVQ STATE(state_registers+8), BP
	MOVQ STATE(state_registers+16), DI
	MOVQ STATE(state_registers+24), R8
	MOVQ STATE(state_registers+32), R9
	MOVQ STATE(state_registers+40), R10
	MOVQ STATE(state_registers+48), R11
	MOVQ STATE(state_registers+56), R14
	MOVQ STATE(state_vectors+0), X8
	MOVQ STATE(state_vectors+8), X9
	MOVQ STATE(state_vectors+16), X10
	MOVQ STATE(state_vectors+24), X11
	MOVQ STATE(state_vectors+32), X12
	MOVQ STATE(state_vectors+40), X13
	MOVQ STATE(state_vectors+48), X14
	MOVQ STATE(state_pinned+0), R12
	MOVQ STATE(state_pinned+8), R13
	MOVQ STATE(state_first), AX
	MOVQ ·guestMark(SB), X15
	MOVQ STATE(state_sp), SP
	RET

// leave returns from resume, for the reason in DX.
TEXT leave<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ DX, STATE(state_reason)
	MOVQ AX, STATE(state_first)
	MOVQ BX, STATE(state_registers+0)
	MOVQ BP, STATE(state_registers+8)
	MOVQ DI, STATE(state_registers+16)
	MOVQ R8, STATE(state_registers+24)
	MOVQ R9, STATE(state_registers+32)
	MOVQ R10, STATE(state_registers+40)
	MOVQ R11, STATE(state_registers+48)
	MOVQ R14, STATE(state_registers+56)
	MOVQ X8, STATE(state_vectors+0)
	MOVQ X9, STATE(state_vectors+8)
	MOVQ X10, STATE(state_vectors+16)
	MOVQ X11, STATE(state_vectors+24)
	MOVQ X12, STATE(state_vectors+32)
	MOVQ X13, STATE(state_vectors+40)
	MOVQ X14, STATE(state_vectors+48)
	MOVQ R12, STATE(state_pinned+0)
	MOVQ R13, STATE(state_pinned+8)
	MOVQ SP, STATE(state_sp)
	MOVQ STATE(state_hostSP), SP
	MOVQ STATE(state_hostBP), BP
	PXOR X15, X15
	RET

// finish is where a guest's outermost function returns to.
TEXT finish<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ $const_returned, DX
	JMP  leave<>(SB)

// Places in the kernel's siginfo, ucontext and saved vector registers.
#define FAULT_ADDRESS 16
#define SAVED_R15 96
#define SAVED_DX 136
#define SAVED_IP 168
#define SAVED_VECTORS 224
#define SAVED_X15 400

// onFault handles SIGSEGV. It makes a guest leave, and passes any other thread's fault to Go.
TEXT onFault<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ  SAVED_VECTORS(DX), AX
	TESTQ AX, AX
	JEQ   other
	MOVQ  SAVED_X15(AX), AX
	CMPQ  AX, ·guestMark(SB)
	JNE   other
	MOVQ  SAVED_R15(DX), R15
	MOVQ  SAVED_IP(DX), AX
	MOVQ  AX, STATE(state_pc)
	MOVQ  FAULT_ADDRESS(SI), AX
	MOVQ  AX, STATE(state_address)
	MOVQ  $const_faulted, SAVED_DX(DX)
	LEAQ  leave<>(SB), AX
	MOVQ  AX, SAVED_IP(DX)
	RET

other:
	MOVQ ·goHandler(SB), AX
	JMP  AX

// copy is memory.copy.
TEXT copy<>(SB), NOSPLIT|NOFRAME, $0
	MOVL    AX, AX
	MOVL    8(SP), SI
	MOVL    16(SP), CX
	MOVQ    AX, DX
	CMPQ    SI, DX
	CMOVQHI SI, DX
	ADDQ    CX, DX
	CMPQ    DX, STATE(state_size)
	JHI     outside
	ADDQ    R15, AX
	ADDQ    R15, SI
	CMPQ    CX, $16
	JLO     under16
	MOVOU   (SI), X0
	MOVOU   -16(SI)(CX*1), X1
	MOVQ    AX, DX
	SUBQ    SI, DX
	CMPQ    DX, CX
	JLO     backwards
	CMPQ    CX, $512
	JHS     long
	XORL    DX, DX
	SUBQ    $16, CX

forwards:
	MOVOU (SI)(DX*1), X2
	MOVOU X2, (AX)(DX*1)
	ADDQ  $16, DX
	CMPQ  DX, CX
	JLO   forwards
	MOVOU X1, (AX)(CX*1)
	RET

backwards:
	MOVOU -16(SI)(CX*1), X2
	MOVOU X2, -16(AX)(CX*1)
	SUBQ  $16, CX
	CMPQ  CX, $16
	JHI   backwards
	MOVOU X0, (AX)
	RET

long:
	XCHGQ AX, DI
	REP; MOVSB
	MOVQ  AX, DI
	RET

under16:
	CMPQ CX, $8
	JLO  under8
	MOVQ (SI), DX
	MOVQ -8(SI)(CX*1), SI
	MOVQ DX, (AX)
	MOVQ SI, -8(AX)(CX*1)
	RET

under8:
	CMPQ CX, $4
	JLO  under4
	MOVL (SI), DX
	MOVL -4(SI)(CX*1), SI
	MOVL DX, (AX)
	MOVL SI, -4(AX)(CX*1)
	RET

under4:
	CMPQ    CX, $1
	JLO     done
	MOVBLZX (SI), DX
	JEQ     first
	MOVWLZX -2(SI)(CX*1), SI
	MOVW    SI, -2(AX)(CX*1)

first:
	MOVB DX, (AX)

done:
	RET

outside:
	MOVQ $const_outOfBounds, DX
	JMP  leave<>(SB)

// fill is memory.fill.
TEXT fill<>(SB), NOSPLIT|NOFRAME, $0
	MOVL    AX, SI
	MOVBLZX 8(SP), AX
	MOVL    16(SP), CX
	LEAQ    (SI)(CX*1), DX
	CMPQ    DX, STATE(state_size)
	JHI     outside
	ADDQ    R15, SI
	CMPQ    CX, $8
	JLO     bytes
	CMPQ    CX, $256
	JHS     long
	MOVQ    $0x0101010101010101, DX
	IMULQ   DX, AX

words:
	MOVQ AX, -8(SI)(CX*1)
	SUBQ $8, CX
	CMPQ CX, $8
	JHI  words
	MOVQ AX, (SI)
	RET

long:
	XCHGQ SI, DI
	REP; STOSB
	MOVQ  SI, DI
	RET

byte:
	MOVB AX, (SI)(CX*1)

bytes:
	DECQ CX
	JGE  byte
	RET

outside:
	MOVQ $const_outOfBounds, DX
	JMP  leave<>(SB)

// func routines() (leave, finish, onFault, copy, fill uintptr)
TEXT ·routines(SB), NOSPLIT, $0-40
	LEAQ leave<>(SB), AX
	MOVQ AX, leave+0(FP)
	LEAQ finish<>(SB), AX
	MOVQ AX, finish+8(FP)
	LEAQ onFault<>(SB), AX
	MOVQ AX, onFault+16(FP)
	LEAQ copy<>(SB), AX
	MOVQ AX, copy+24(FP)
	LEAQ fill<>(SB), AX
	MOVQ AX, fill+32(FP)
	RET
