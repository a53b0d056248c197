/* Hides AVX-512 from every library of a process, so that it runs the kernels of an AVX2 machine.
 *
 *     cc -O2 -shared -fPIC hide_avx512.c -o hide_avx512.so
 *     export LD_PRELOAD=$PWD/hide_avx512.so GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F,-AVX512VL
 *
 * Needs the flag `cpuid_fault`. glibc selects its functions before this constructor runs.
 */
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <err.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void emulate_cpuid(int number, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (info->si_code != SI_KERNEL || memcmp((void *)registers[REG_RIP], "\x0f\xa2", 2)) {
        signal(number, SIG_DFL);
        return;
    }
    unsigned leaf = registers[REG_RAX], subleaf = registers[REG_RCX], eax, ebx, ecx, edx;
    syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
    __cpuid_count(leaf, subleaf, eax, ebx, ecx, edx);
    syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
    if (leaf == 7 && subleaf == 0) ebx &= ~0xDC230000u, ecx &= ~0x5842u, edx &= ~0x80010Cu;
    if (leaf == 7 && subleaf == 1) eax &= ~bit_AVX512BF16;
    registers[REG_RAX] = eax, registers[REG_RBX] = ebx;
    registers[REG_RCX] = ecx, registers[REG_RDX] = edx;
    registers[REG_RIP] += 2;
}

__attribute__((constructor)) static void intercept_cpuid(void) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = emulate_cpuid, .sa_flags = SA_SIGINFO}, NULL);
    if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0)) err(1, "ARCH_SET_CPUID");
}
