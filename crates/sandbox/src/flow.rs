//! What is known at each instruction of a function, on every way that leads to it. [`crate::rewrite`]
//! leaves out the checks of fuel and the marks of cards that this knowledge makes needless.

use crate::cards;
use wasmparser::{
    BlockType, ContType, FrameKind, FuncType, ModuleArity, Operator as Op, RefType, SubType,
};

/// A call that has run out of fuel is stopped before it has used so much more.
const OVERRUN_MAX: u64 = 512;
/// Only so many marks are remembered, which keeps the rewriting linear.
const MARKS_MAX: usize = 12;

/// Where an operand came from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The local has not been set since.
    Local(u32),
    Constant(i32),
}

#[derive(Clone, Default)]
struct Facts {
    /// The most fuel that may have been paid since the last check.
    unchecked: u64,
    /// An address, and the cards of an offset from it, for which a mark has been made. Oldest first.
    marks: Vec<(Source, u64)>,
}

impl Facts {
    /// `None` is a place that no way leads to.
    fn merge(place: &mut Option<Self>, way: Option<&Self>) {
        match (place.as_mut(), way) {
            (Some(facts), Some(way)) => {
                facts.unchecked = facts.unchecked.max(way.unchecked);
                facts.marks.retain(|mark| way.marks.contains(mark));
            }
            (None, way) => *place = way.cloned(),
            (Some(_), None) => {}
        }
    }
}

#[derive(Default)]
struct Block {
    /// A branch to a loop goes back to its start, where nothing is assumed that its body could change.
    is_loop: bool,
    /// Of the branches to its end.
    at_end: Option<Facts>,
    /// Of an `if` whose `else` has not been met.
    otherwise: Option<Facts>,
}

pub struct Flow<'a> {
    /// The instructions from the present one on.
    rest: &'a [Op<'a>],
    /// `None` in code that cannot be reached.
    facts: Option<Facts>,
    /// The open ones, from the function's own on.
    blocks: Vec<Block>,
    /// The top of the stack, as far as it is known.
    operands: Vec<Option<Source>>,
}

impl<'a> Flow<'a> {
    /// A function is called only after a check of the fuel.
    pub fn new(ops: &'a [Op<'a>]) -> Self {
        let (facts, blocks) = (Some(Facts::default()), vec![Block::default()]);
        Self { rest: ops, facts, blocks, operands: Vec::new() }
    }

    /// Notes the payment for a run. Says whether a check must follow it.
    pub fn pay(&mut self, cost: u64, run: &[Op]) -> bool {
        let Some(facts) = &mut self.facts else { return false };
        let calls = run.iter().any(|op| matches!(op, Op::Call { .. } | Op::CallIndirect { .. }));
        let is_due = calls || facts.unchecked + cost > OVERRUN_MAX;
        facts.unchecked = if is_due { 0 } else { facts.unchecked + cost };
        is_due
    }

    /// Notes the mark for the present instruction, which is a store. Says whether that mark is news.
    pub fn mark(&mut self, offset: u64) -> bool {
        let address = self.operands.iter().nth_back(1).copied().flatten();
        let (Some(Facts { marks, .. }), Some(address)) = (&mut self.facts, address) else {
            return true;
        };
        let mark = (address, offset >> cards::SHIFT);
        let known = marks.iter().position(|&it| it == mark);
        if let Some(at) = known.or((marks.len() == MARKS_MAX).then_some(0)) {
            marks.remove(at);
        }
        marks.push(mark);
        known.is_none()
    }

    /// Moves past the present instruction.
    pub fn step(&mut self) {
        let op = self.rest.split_off_first().expect("there is an instruction");
        match *op {
            Op::LocalGet { local_index } => self.operands.push(Some(Source::Local(local_index))),
            Op::I32Const { value } => self.operands.push(Some(Source::Constant(value))),
            Op::LocalSet { local_index } | Op::LocalTee { local_index } => {
                self.operands.pop();
                self.forget(local_index);
                if matches!(op, Op::LocalTee { .. }) {
                    self.operands.push(Some(Source::Local(local_index)));
                }
            }
            _ if self.follow(op) => self.operands.clear(),
            _ => match op.operator_arity(&NoModule) {
                Some((taken, given)) => {
                    let kept = self.operands.len().saturating_sub(taken as usize);
                    self.operands.truncate(kept);
                    self.operands.resize(kept + given as usize, None);
                }
                None => self.operands.clear(),
            },
        }
    }

    /// Returns false unless the instruction opens, closes or leaves a block.
    fn follow(&mut self, op: &Op) -> bool {
        match op {
            Op::Block { .. } => self.blocks.push(Block::default()),
            Op::If { .. } => {
                self.blocks.push(Block { otherwise: self.facts.clone(), ..Block::default() });
            }
            Op::Loop { .. } => self.begin_loop(),
            Op::Else => {
                self.branch(0);
                self.facts = self.blocks.last_mut().and_then(|block| block.otherwise.take());
            }
            Op::End => {
                let Block { at_end, otherwise, .. } = self.blocks.pop().expect("a block is open");
                Facts::merge(&mut self.facts, at_end.as_ref());
                Facts::merge(&mut self.facts, otherwise.as_ref());
            }
            Op::BrIf { relative_depth } => self.branch(*relative_depth),
            Op::Br { relative_depth } => {
                self.branch(*relative_depth);
                self.facts = None;
            }
            Op::BrTable { targets } => {
                let depths = targets.targets().map(|it| it.expect("the module is valid"));
                depths.chain([targets.default()]).for_each(|depth| self.branch(depth));
                self.facts = None;
            }
            Op::Return | Op::Unreachable => self.facts = None,
            _ => return false,
        }
        true
    }

    fn branch(&mut self, depth: u32) {
        let block = self.blocks.iter_mut().nth_back(depth as usize).expect("the module is valid");
        if !block.is_loop {
            Facts::merge(&mut block.at_end, self.facts.as_ref());
        }
    }

    /// Each round checks the fuel at its first payment.
    fn begin_loop(&mut self) {
        self.blocks.push(Block { is_loop: true, ..Block::default() });
        self.facts.iter_mut().for_each(|facts| facts.unchecked = OVERRUN_MAX);
        self.operands.clear();
        let mut depth = 0;
        for op in self.rest {
            match *op {
                Op::Block { .. } | Op::If { .. } | Op::Loop { .. } => depth += 1,
                Op::End if depth == 0 => break,
                Op::End => depth -= 1,
                Op::LocalSet { local_index } | Op::LocalTee { local_index } => {
                    self.forget(local_index);
                }
                _ => {}
            }
        }
    }

    fn forget(&mut self, local: u32) {
        let source = Source::Local(local);
        self.facts.iter_mut().for_each(|facts| facts.marks.retain(|mark| mark.0 != source));
        // Only the top of a deep stack is kept, so that this takes little time.
        self.operands.drain(..self.operands.len().saturating_sub(MARKS_MAX));
        self.operands.iter_mut().for_each(|operand| _ = operand.take_if(|it| *it == source));
    }
}

/// With this, only an instruction whose operands are the same in every module has an arity.
struct NoModule;

impl ModuleArity for NoModule {
    fn sub_type_at(&self, _: u32) -> Option<&SubType> {
        None
    }

    fn tag_type_arity(&self, _: u32) -> Option<(u32, u32)> {
        None
    }

    fn type_index_of_function(&self, _: u32) -> Option<u32> {
        None
    }

    fn func_type_of_cont_type(&self, _: &ContType) -> Option<&FuncType> {
        None
    }

    fn sub_type_of_ref_type(&self, _: &RefType) -> Option<&SubType> {
        None
    }

    fn control_stack_height(&self) -> u32 {
        0
    }

    fn label_block(&self, _: u32) -> Option<(BlockType, FrameKind)> {
        None
    }
}
