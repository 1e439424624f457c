// Package traces sends a sample of an entry's calls to an OpenTelemetry collector.
//
// No node but the entry takes part, and no clocks are compared: the spans are made from the reply's Timing, once the call has ended.
package traces

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"tagalong/internal/api/calllog"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// EndpointVariable names the collector, as for any program that uses OpenTelemetry.
const EndpointVariable = "OTEL_EXPORTER_OTLP_ENDPOINT"

// ParentHeader is how a caller says what trace its call is part of.
const ParentHeader = "Traceparent"

// oneIn is how many calls without a parent are offered for each that is traced.
const oneIn = 64

// An Exporter may be used from any goroutine. It never blocks, and drops spans that its collector doesn't take.
type Exporter struct {
	provider *sdk.TracerProvider
	tracer   trace.Tracer
	offered  atomic.Uint64
}

// New makes an Exporter that the OTEL_ variables of the environment configure.
func New(ctx context.Context, node string, log *slog.Logger) (*Exporter, error) {
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("can't export traces", "cause", err) }))
	collector, err := otlptracehttp.New(ctx)
	self, unnamed := resource.New(ctx, resource.WithAttributes(attribute.String("service.name", "tagalong"), attribute.String("service.instance.id", node)), resource.WithFromEnv())
	if err := errors.Join(err, unnamed); err != nil {
		return nil, err
	}
	provider := sdk.NewTracerProvider(sdk.WithBatcher(collector), sdk.WithResource(self))
	return &Exporter{provider: provider, tracer: provider.Tracer("tagalong")}, nil
}

// Close sends what is left, if that takes only a moment.
func (e *Exporter) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
	defer cancel()
	_ = e.provider.Shutdown(ctx) // traces are a sample in any case
}

// Offer traces a timed call if its parent is sampled. Of those that have none, it traces a few.
func (e *Exporter) Offer(req *call.Request, reply *call.Reply, began time.Time, took time.Duration, parent string) {
	ctx := context.Background()
	if parent != "" {
		ctx = propagation.TraceContext{}.Extract(ctx, propagation.HeaderCarrier{ParentHeader: {parent}})
	}
	if !trace.SpanContextFromContext(ctx).IsValid() && e.offered.Add(1)%oneIn != 1 {
		return
	}
	clip := func(text string) string { return calllog.Clip(text, call.MaxNameBytes) }
	ctx, span := e.tracer.Start(ctx, clip(req.Group.Function+"."+req.Method), trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(began), trace.WithAttributes(
		attribute.String("tagalong.group", clip(req.Group.Name)), attribute.String("tagalong.caller", req.Caller.String()),
		attribute.String("tagalong.request_id", clip(req.ID)), attribute.String("tagalong.node", reply.Node),
		attribute.Int64("tagalong.function_version", int64(reply.FunctionVersion)), attribute.StringSlice("tagalong.path", schema.PathNames(reply.Path)),
	))
	if err := reply.Err; err != nil {
		if span.SetAttributes(attribute.String("error.type", clip(string(err.Code)))); !err.Refused() {
			span.SetStatus(codes.Error, clip(err.Detail))
		}
	}
	at := began // only the lengths of the parts are known, so they are laid end to end
	for i, length := range reply.Timing.Parts() {
		if *length > 0 {
			_, part := e.tracer.Start(ctx, call.TimingParts[i], trace.WithTimestamp(at))
			at = at.Add(*length)
			part.End(trace.WithTimestamp(at))
		}
	}
	span.End(trace.WithTimestamp(began.Add(took)))
}
