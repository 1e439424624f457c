package server

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox"
	"tagalong/internal/service"
	"tagalong/samples"
)

// A module is kept in the cluster as a gzip stream cut into blobs. The sandbox caches what it builds from it.
func blobName(hash string, part int) string { return fmt.Sprintf("module/%s/%d", hash, part) }

// Upload implements api.Host.
func (l *life) Upload(ctx context.Context, module []byte, functions []function.Deployment) ([]function.Deployment, *call.Error) {
	checked, err := l.runner.Validate(ctx, module)
	if err != nil {
		return nil, asRefusal(err)
	}
	exports := slices.Sorted(maps.Keys(checked.Functions))
	if len(functions) == 0 {
		for _, name := range exports {
			functions = append(functions, function.Deployment{Name: name})
		}
	}
	for i := range functions {
		d := &functions[i]
		export := d.Code.Export
		if d.Code, d.Manifest, err = checked.Function(cmp.Or(export, d.Name)); err != nil {
			return nil, asRefusal(err)
		} else if export != "" && d.Code.Export != export {
			return nil, call.Errorf(call.BadRequest, "the module has no function %.200q, only %q", export, d.Code.Export)
		}
	}
	functions[0].Left = slices.DeleteFunc(exports, func(export string) bool {
		return slices.ContainsFunc(functions, func(d function.Deployment) bool { return d.Code.Export == export })
	})
	if failure := l.checkImports(ctx, checked); failure != nil {
		return nil, failure
	}
	return functions, l.putModule(ctx, checked.Hash, module)
}

// checkImports refuses a module that a node of the earlier release couldn't load.
func (l *life) checkImports(ctx context.Context, module sandbox.Module) *call.Error {
	status, failure := api.Look(ctx, l.api, service.Node.Status)
	if failure == nil && module.Needs > status.Version {
		return call.Errorf(call.Conflict, "the module needs cluster version %d for its imports or its long start, and this cluster is at %d: run `tagalong upgrade finish`, or build it with the earlier release",
			module.Needs, status.Version)
	}
	return failure
}

// asRefusal passes on what is the module's fault. Anything else is the machine's, and worth another try.
func asRefusal(err error) *call.Error {
	if refusal, ok := errors.AsType[*call.Error](err); ok {
		return refusal
	}
	return call.Errorf(call.Overloaded, "the node could not check the module: %v", err)
}

func (l *life) putModule(ctx context.Context, hash string, module []byte) *call.Error {
	deployed, failure := l.functions(ctx)
	if failure != nil || slices.ContainsFunc(deployed, func(d function.Deployment) bool { return slices.Contains(d.Modules(), hash) }) {
		return failure
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // none of these can fail
	_, _ = packer.Write(module)
	_ = packer.Close()
	for part := 0; packed.Len() > 0; part++ {
		blob := packed.Next(service.MaxBlobBytes)
		if failure := l.api.Order(ctx, func(n service.Node, done func(*call.Error)) { n.PutBlob(blobName(hash, part), blob, done) }); failure != nil {
			return call.Errorf(failure.Code, "can't store the module: %s", failure.Detail) // a stray blob deploys nothing
		}
	}
	return nil
}

// Module gives the bytes of a deployed module.
func (l *life) Module(ctx context.Context, hash string) ([]byte, *call.Error) {
	module, err := unpackModule(hash, func(name string) ([]byte, error) {
		blob, failure := api.Ask(ctx, l.api, func(n service.Node, done func([]byte, *call.Error)) { n.GetBlob(name, done) })
		return blob, asError(failure)
	})
	if failure, ok := errors.AsType[*call.Error](err); ok {
		return nil, call.Errorf(failure.Code, "can't fetch module %.64q: %s", hash, failure.Detail)
	} else if err != nil {
		return nil, call.Errorf(call.Conflict, "%v", err)
	}
	return module, nil
}

// unpackModule puts a module together from its blobs. It passes on the error of one that can't be had.
func unpackModule(hash string, getBlob func(name string) ([]byte, error)) (module []byte, _ error) {
	if hash == samples.Hash() {
		return samples.Module(), nil
	}
	blobs := &blobReader{get: getBlob, hash: hash}
	unpacker, err := gzip.NewReader(blobs)
	if err == nil {
		unpacker.Multistream(false)
		module, err = io.ReadAll(io.LimitReader(unpacker, sandbox.MaxModuleBytes+1))
	}
	if sum := sha256.Sum256(module); err != nil || hex.EncodeToString(sum[:]) != hash {
		return nil, cmp.Or(blobs.failed, fmt.Errorf("the stored module doesn't match its hash, %.64q", hash))
	}
	return module, nil
}

// blobReader reads a module's blobs one after another. The stream in them says where it ends.
type blobReader struct {
	get    func(name string) ([]byte, error)
	hash   string
	next   int
	blob   bytes.Reader
	failed error
}

func (r *blobReader) Read(into []byte) (int, error) {
	if r.blob.Len() == 0 {
		var blob []byte
		if blob, r.failed = r.get(blobName(r.hash, r.next)); r.failed != nil {
			return 0, r.failed
		}
		r.blob.Reset(blob)
		r.next++
	}
	return r.blob.Read(into)
}

func (l *life) functions(ctx context.Context) ([]function.Deployment, *call.Error) {
	return api.Look(ctx, l.api, service.Node.Functions)
}

// deploySamples deploys the samples that the cluster lacks or has only from the first release, and tries until it has or the life ends.
// They are stored like any module, for the day when a node runs a program with other samples built in.
func (l *life) deploySamples() bool {
	complainAt := time.Now().Add(30 * time.Second)
	for _, name := range samples.Names() {
		for {
			deployed, failure := l.functions(l.ctx)
			versions := slices.DeleteFunc(slices.Clone(deployed), func(d function.Deployment) bool { return d.Name != name })
			if failure == nil && !slices.ContainsFunc(versions, func(d function.Deployment) bool { return !samples.Outdated(d.Code.Module) }) {
				next := function.Deployment{Name: name, Version: uint64(len(versions)) + 1} // not over a deploy that this node has missed
				_, failure = l.api.Deploy(l.ctx, samples.Module(), 1, next)
			}
			if failure == nil {
				break
			}
			if time.Now().After(complainAt) {
				l.cfg.Log.Warn("can't yet deploy the samples", "cause", failure)
				complainAt = time.Now().Add(30 * time.Second)
			}
			if !sleep(l.ctx, 100*time.Millisecond) {
				return false
			}
		}
	}
	return true
}
