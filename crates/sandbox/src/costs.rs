//! What a module's instructions cost. History depends on every number here, and on nothing in Wasmtime.
//!
//! The numbers keep the slowest loops within a few times the time per fuel of ordinary code:
//! `journal/wasm.md`.

use wasmparser::Operator as Op;

/// For each `memory.grow`, since the instance must then be thrown away.
const GROWTH: u64 = 1 << 20;
/// For each page of 64 KiB that `memory.grow` asks for.
pub const PER_PAGE: u64 = 1 << 16;
/// `memory.copy` and `memory.fill` cost 1 more for each 2 to the power of so many bytes.
pub const BYTES_SHIFT: u32 = 2;
/// The frames of one call may weigh so much together.
pub const STACK_WEIGHT: u32 = 96 << 10;

/// Instructions count too, since a compiler may keep the result of each one in the frame.
pub fn frame_weight(local_count: u32, instruction_count: usize) -> u32 {
    16 + local_count + instruction_count as u32
}

/// Whether the next instruction begins a new run, which pays for all its instructions at its start.
pub fn ends_run(op: &Op) -> bool {
    use Op::*;
    matches!(op, Loop { .. } | If { .. } | Else | End | Return | Unreachable)
        || matches!(op, Br { .. } | BrIf { .. } | BrTable { .. })
}

/// Without the part that depends on an operand. The first `import_count` functions are imports.
#[rustfmt::skip]
pub fn of(op: &Op, import_count: u32) -> u64 {
    use Op::*;
    match op {
        Nop | Block { .. } | Loop { .. } | Else | End => 0,
        If { .. } | Br { .. } | BrIf { .. } => 4,
        BrTable { .. } => 24,
        Call { function_index } if *function_index < import_count => 128,
        Call { .. } => 16,
        CallIndirect { .. } => 40,

        I32Load { .. } | I64Load { .. } | F32Load { .. } | F64Load { .. }
        | I32Load8S { .. } | I32Load8U { .. } | I32Load16S { .. } | I32Load16U { .. }
        | I64Load8S { .. } | I64Load8U { .. } | I64Load16S { .. } | I64Load16U { .. }
        | I64Load32S { .. } | I64Load32U { .. }
        | I32Store { .. } | I64Store { .. } | F32Store { .. } | F64Store { .. }
        | I32Store8 { .. } | I32Store16 { .. }
        | I64Store8 { .. } | I64Store16 { .. } | I64Store32 { .. } => 4,
        MemorySize { .. } => 4,
        MemoryCopy { .. } | MemoryFill { .. } => 40,
        MemoryGrow { .. } => GROWTH,

        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => 24,

        // Some processors take over a hundred cycles for a subnormal number, and each NaN is rewritten.
        F32Ceil | F32Floor | F32Trunc | F32Nearest | F32Sqrt
        | F32Add | F32Sub | F32Mul | F32Div | F32Min | F32Max
        | F64Ceil | F64Floor | F64Trunc | F64Nearest | F64Sqrt
        | F64Add | F64Sub | F64Mul | F64Div | F64Min | F64Max
        | F32DemoteF64 | F64PromoteF32
        | I32TruncF32S | I32TruncF32U | I32TruncF64S | I32TruncF64U
        | I64TruncF32S | I64TruncF32U | I64TruncF64S | I64TruncF64U
        | I32TruncSatF32S | I32TruncSatF32U | I32TruncSatF64S | I32TruncSatF64U
        | I64TruncSatF32S | I64TruncSatF32U | I64TruncSatF64S | I64TruncSatF64U
        | F32ConvertI32S | F32ConvertI32U | F32ConvertI64S | F32ConvertI64U
        | F64ConvertI32S | F64ConvertI32U | F64ConvertI64S | F64ConvertI64U => 64,

        _ => 1,
    }
}
