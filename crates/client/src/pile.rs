//! Hands things from thread to thread, so that none ever waits for another.
//!
//! A caller's thread can lose its core at any instruction. Behind a lock, or in the usual concurrent
//! queues, whose takers spin until a claimed place is filled, it would stop the node's thread with it.

#![expect(unsafe_code, reason = "a list that changes hands by one atomic pointer")]

use std::marker::PhantomData;
use std::ptr;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use hotshard_wire::prefetch::prefetch_whole;

use crate::sync::AtomicPtr;

/// Things are added one at a time and taken all at once. An empty pile can be *armed*, which the next
/// thread to add something finds out.
pub(crate) struct Pile<T> {
    /// Null, [`armed`], or a boxed layer that the pile owns.
    top: AtomicPtr<Layer<T>>,
    /// Shared between threads on the same terms as a mutex.
    owns: PhantomData<std::sync::Mutex<T>>,
}

/// A thing in the box in which it lies on a pile. The box can go on to another pile.
pub(crate) struct Layer<T> {
    pub thing: T,
    below: *mut Layer<T>,
}

// SAFETY: `below` is followed only while a pile owns the layer.
unsafe impl<T: Send> Send for Layer<T> {}

impl<T> Layer<T> {
    #[inline]
    pub fn new(thing: T) -> Box<Self> {
        Box::new(Self { thing, below: ptr::null_mut() })
    }
}

/// No layer has this address, since it is not aligned.
fn armed<T>() -> *mut Layer<T> {
    ptr::without_provenance_mut(1)
}

fn is_layer<T>(top: *mut Layer<T>) -> bool {
    !top.is_null() && top != armed()
}

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Self { top: AtomicPtr::new(ptr::null_mut()), owns: PhantomData }
    }
}

impl<T> Pile<T> {
    /// Returns whether the pile was armed, which it then no longer is.
    pub fn add(&self, thing: T) -> bool {
        self.add_layer(Layer::new(thing))
    }

    pub fn add_layer(&self, layer: Box<Layer<T>>) -> bool {
        let layer = Box::into_raw(layer);
        let covered = self.top.fetch_update(AcqRel, Acquire, |top| {
            // SAFETY: no other thread can reach the layer until the exchange succeeds. `top` is only
            // stored, so it does no harm if that was taken, and its address used again.
            unsafe { (*layer).below = top };
            Some(layer)
        });
        covered == Ok(armed())
    }

    #[inline]
    pub fn is_filled(&self) -> bool {
        is_layer(self.top.load(Relaxed))
    }

    /// Takes all that it has, oldest first. An empty pile stays armed if it was.
    #[inline]
    pub fn take(&self) -> impl Iterator<Item = T> + use<T> {
        self.take_layers().map(|layer| layer.thing)
    }

    #[inline]
    pub fn take_layers(&self) -> impl Iterator<Item = Box<Layer<T>>> + use<T> {
        let empty = |top| is_layer(top).then(ptr::null_mut);
        let mut top = self.top.fetch_update(AcqRel, Acquire, empty).unwrap_or(ptr::null_mut());
        let mut things = smallvec::SmallVec::<[_; 2]>::new();
        while is_layer(top) {
            // SAFETY: each layer came from `Box::into_raw`, and the exchange made them all this thread's.
            let layer = unsafe { Box::from_raw(top) };
            prefetch_whole(&*layer);
            top = layer.below;
            things.push(layer);
        }
        things.into_iter().rev()
    }

    /// Returns false instead if it has something.
    pub fn arm(&self) -> bool {
        self.top.fetch_update(AcqRel, Acquire, |top| (!is_layer(top)).then(armed)).is_ok()
    }

    /// Returns whether it was armed.
    pub fn disarm(&self) -> bool {
        self.top.compare_exchange(armed(), ptr::null_mut(), AcqRel, Acquire).is_ok()
    }
}

impl<T> Drop for Pile<T> {
    fn drop(&mut self) {
        self.take().for_each(drop);
    }
}
