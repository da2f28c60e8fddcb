package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
)

// An action is 120 bytes: key, validator, number, scheduled time, verb, signature. In the mempool
// one more byte follows, which says whether the receiver should pass it on.
type action []byte

const signedBytes, actionBytes = 56, 120

func (a action) id() uint64           { return binary.LittleEndian.Uint64(a[32:]) }
func (a action) validator() int       { return int(a.id() >> 48) }
func (a action) scheduled() time.Time { return time.Unix(0, int64(binary.LittleEndian.Uint64(a[40:]))) }

// Submits this validator's share of the load on a Poisson schedule until end, whatever became of
// earlier actions. Returns how many were scheduled in the measured time.
func offer(plan Plan, app *app, end time.Time) (measured int) {
	keys := make([]ed25519.PrivKey, 500)
	for i := range keys {
		keys[i] = ed25519.GenPrivKey()
	}
	gap := float64(time.Second) * float64(plan.Validators) / float64(plan.OfferedPerS)
	for number, at := uint64(0), plan.Start; at.Before(end); number++ {
		citizen := keys[rand.N(len(keys))]
		a := citizen.PubKey().Bytes()
		for _, field := range []uint64{uint64(plan.Index)<<48 | number, uint64(at.UnixNano()), rand.Uint64()} {
			a = binary.LittleEndian.AppendUint64(a, field)
		}
		a = append(a, must(citizen.Sign(a))...)
		time.Sleep(time.Until(at))
		app.arrive(append(a, passOn))
		if plan.measured(at) {
			measured++
		}
		at = at.Add(time.Duration(rand.ExpFloat64() * gap))
	}
	return measured
}

const (
	keep   = 0
	passOn = 1
)

// The application keeps its own mempool, which measured better than CometBFT's flooding one, and
// its state is one array with a nearly free hash.
type app struct {
	abci.BaseApplication
	plan      Plan
	consensus *config.ConsensusConfig

	mutex     sync.Mutex
	executed  map[uint64]bool // Every action seen, and whether a block has held it.
	unchecked []action
	waiting   []action
	outcome   Outcome

	// Only the consensus goroutine touches these.
	state       [1 << 16]uint64
	sum         uint64
	uncertified []time.Time // When our own actions in the last block were scheduled.
	heightBegan time.Time
}

func newApp(plan Plan, consensus *config.ConsensusConfig) *app {
	return &app{plan: plan, consensus: consensus, executed: map[uint64]bool{}}
}

func (app *app) outcomeSoFar() Outcome {
	app.mutex.Lock()
	defer app.mutex.Unlock()
	return app.outcome
}

func (app *app) arrive(a action) {
	app.mutex.Lock()
	defer app.mutex.Unlock()
	if _, seen := app.executed[a.id()]; !seen {
		app.executed[a.id()] = false
		app.unchecked = append(app.unchecked, a)
	}
}

func (app *app) InsertTx(_ context.Context, request *abci.RequestInsertTx) (*abci.ResponseInsertTx, error) {
	app.arrive(request.Tx)
	return &abci.ResponseInsertTx{}, nil
}

// Called every 50 ms. Checks the new signatures in batches, as a witness does, and hands back what
// is to be sent to all peers: our own actions, and outside a full mesh those that made one hop.
func (app *app) ReapTxs(context.Context, *abci.RequestReapTxs) (*abci.ResponseReapTxs, error) {
	app.mutex.Lock()
	fresh := app.unchecked
	app.unchecked = nil
	app.mutex.Unlock()

	var checks sync.WaitGroup
	for from := 0; from < len(fresh); from += 256 {
		checks.Go(func() { verify(fresh[from:min(from+256, len(fresh))]) })
	}
	checks.Wait()

	response := &abci.ResponseReapTxs{}
	for _, a := range fresh {
		if a[actionBytes] == passOn {
			next := byte(keep)
			if a.validator() == app.plan.Index && app.plan.Peers < app.plan.Validators-1 {
				next = passOn
			}
			response.Txs = append(response.Txs, append(a[:actionBytes:actionBytes], next))
		}
	}
	app.mutex.Lock()
	defer app.mutex.Unlock()
	app.waiting = append(app.waiting, fresh...)
	return response, nil
}

func verify(actions []action) {
	batch := ed25519.NewBatchVerifier()
	for _, a := range actions {
		check(batch.Add(ed25519.PubKey(a[:32]), a[:signedBytes], a[signedBytes:actionBytes]))
	}
	if valid, _ := batch.Verify(); !valid {
		panic("the load holds no forged action")
	}
}

func (app *app) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	app.mutex.Lock()
	defer app.mutex.Unlock()
	response := &abci.ResponsePrepareProposal{}
	room := int(request.MaxTxBytes) / (actionBytes + 2)
	stillWaiting := app.waiting[:0]
	for _, a := range app.waiting {
		if !app.executed[a.id()] {
			stillWaiting = append(stillWaiting, a)
			if len(response.Txs) < room {
				response.Txs = append(response.Txs, a[:actionBytes])
			}
		}
	}
	app.waiting = stillWaiting
	return response, nil
}

// A block carries the previous block's state hash, so executing it is the first moment at which
// this validator holds a quorum's signatures over the previous block's result.
func (app *app) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	app.mutex.Lock()
	defer app.mutex.Unlock()
	now := time.Now()
	waited := func(since time.Time) float64 { return float64(now.Sub(since).Microseconds()) / 1000 }
	for _, scheduled := range app.uncertified {
		app.outcome.CertifiedMs = append(app.outcome.CertifiedMs, waited(scheduled))
	}
	app.uncertified = app.uncertified[:0]

	response := &abci.ResponseFinalizeBlock{}
	applied := &abci.ExecTxResult{}
	for _, tx := range request.Txs {
		a := action(tx)
		response.TxResults = append(response.TxResults, applied)
		if app.executed[a.id()] {
			panic("an action was ordered twice")
		}
		app.executed[a.id()] = true
		slot := &app.state[binary.LittleEndian.Uint16(a)]
		*slot += binary.LittleEndian.Uint64(a[48:])
		app.sum = app.sum*31 + *slot
		if a.validator() == app.plan.Index && app.plan.measured(a.scheduled()) {
			app.outcome.CommitMs = append(app.outcome.CommitMs, waited(a.scheduled()))
			app.uncertified = append(app.uncertified, a.scheduled())
		}
	}
	if app.plan.measured(now) {
		app.outcome.Blocks++
		app.outcome.Actions += len(request.Txs)
	}
	hash := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, app.sum))
	response.AppHash = hash[:]

	// Wait only for what is left of the block interval.
	app.consensus.TimeoutCommit = max(0, millis(app.plan.BlockMs)-now.Sub(app.heightBegan))
	app.heightBegan = now.Add(app.consensus.TimeoutCommit)
	return response, nil
}
