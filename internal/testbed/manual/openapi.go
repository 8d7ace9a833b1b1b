package main

import (
	"context"
	"encoding/json"
	"go/types"
	"net/http"

	"github.com/getkin/kin-openapi/openapi3"
)

// openAPI returns the admin API's description, once the library has found it valid.
func openAPI(ctx context.Context, code *source, operations []*operation) (string, error) {
	s := schemas{code, openapi3.Schemas{}}
	failure := openapi3.NewResponse().WithJSONSchema(s.reply(nil)).
		WithDescription("400 `invalid`, 403 `denied`, 404 `not_found`, 409 `refused` or 503 `unavailable`.")
	key := openapi3.NewHeaderParameter("Idempotency-Key").WithSchema(openapi3.NewStringSchema()).
		WithDescription("A unique text. A repeat with the same key gets the first call's outcome.")
	doc := &openapi3.T{
		OpenAPI: "3.0.3",
		Info: &openapi3.Info{Title: "Causeway admin API", Version: "1",
			Description: "Every call needs a client certificate with the role viewer, helpdesk or admin. See docs/api.md."},
		Paths: openapi3.NewPaths(),
		Components: &openapi3.Components{
			Schemas:    s.named,
			Responses:  openapi3.ResponseBodies{"Failure": {Value: failure}},
			Parameters: openapi3.ParametersMap{"Key": {Value: key}},
		},
	}
	for _, o := range operations {
		args := s.unnamed(o.args.Underlying()).Value
		if args.AdditionalProperties.Schema == nil {
			args.WithoutAdditionalProperties()
		}
		success := openapi3.NewResponse().WithDescription("The result.").WithJSONSchema(s.reply(o.result))
		post := &openapi3.Operation{
			OperationID: o.name,
			Description: o.summary,
			Tags:        []string{o.kind()},
			RequestBody: &openapi3.RequestBodyRef{Value: openapi3.NewRequestBody().WithJSONSchema(args)},
			Responses:   openapi3.NewResponses(openapi3.WithStatus(http.StatusOK, &openapi3.ResponseRef{Value: success})),
		}
		post.Responses.Set("default", &openapi3.ResponseRef{Ref: "#/components/responses/Failure", Value: failure})
		if !o.question {
			post.Parameters = openapi3.Parameters{{Ref: "#/components/parameters/Key", Value: key}}
		}
		doc.AddOperation("/v1/"+o.name, http.MethodPost, post)
	}
	if err := doc.Validate(ctx); err != nil {
		return "", err
	}
	text, err := json.MarshalIndent(doc, "", " ")
	return string(text) + "\n", err
}

// schemas describes Go types as encoding/json writes them.
type schemas struct {
	code  *source
	named openapi3.Schemas
}

// reply describes an admin.Reply with that result, or with none, an error.
func (s schemas) reply(result types.Type) *openapi3.Schema {
	reply := s.unnamed(s.code.admin.Scope().Lookup("Reply").Type().Underlying()).Value
	if result == nil {
		delete(reply.Properties, "result")
		return reply
	}
	delete(reply.Properties, "error")
	return reply.WithPropertyRef("result", s.of(result))
}

func (s schemas) of(t types.Type) *openapi3.SchemaRef {
	named, isNamed := types.Unalias(t).(*types.Named)
	if !isNamed {
		return s.unnamed(t.Underlying())
	}
	if named.String() == "time.Time" {
		return openapi3.NewDateTimeSchema().NewRef()
	}
	if _, isStruct := named.Underlying().(*types.Struct); !isStruct {
		return s.unnamed(named.Underlying())
	}
	name := named.Obj().Name()
	if named.Obj().Pkg() != s.code.admin.Package {
		name = named.Obj().Pkg().Name() + "." + name
	}
	if s.named[name] == nil {
		s.named[name] = new(openapi3.Schema).NewRef() // before its fields, which may lead back to it
		*s.named[name].Value = *s.unnamed(named.Underlying()).Value
	}
	return openapi3.NewSchemaRef("#/components/schemas/"+name, s.named[name].Value)
}

func (s schemas) unnamed(t types.Type) *openapi3.SchemaRef {
	switch t := t.(type) {
	case *types.Basic:
		return basic(t).NewRef()
	case *types.Pointer:
		return inline(s.of(t.Elem())).WithNullable().NewRef()
	case *types.Slice:
		if types.Identical(t.Elem(), types.Typ[types.Byte]) {
			return openapi3.NewBytesSchema().NewRef()
		}
		return s.array(t.Elem())
	case *types.Array:
		return s.array(t.Elem())
	case *types.Map:
		object := openapi3.NewObjectSchema()
		object.AdditionalProperties.Schema = s.of(t.Elem())
		return object.NewRef()
	case *types.Struct:
		return s.object(t).NewRef()
	}
	return openapi3.NewSchema().NewRef() // anything
}

func (s schemas) array(elem types.Type) *openapi3.SchemaRef {
	array := openapi3.NewArraySchema()
	array.Items = s.of(elem)
	return array.NewRef()
}

func (s schemas) object(st *types.Struct) *openapi3.Schema {
	object, fields := openapi3.NewObjectSchema(), s.code.fields(st, "json")
	keys := map[string]string{}
	for _, f := range fields {
		keys[f.goName] = f.key
	}
	for _, f := range fields {
		property := s.of(f.typ)
		if f.comment != "" {
			property = inline(property).NewRef()
			property.Value.Description = translate(f.comment, keys)
		}
		object.WithPropertyRef(f.key, property)
	}
	return object
}

// inline returns a schema that may be added to. OpenAPI 3.0 ignores whatever stands beside a reference.
func inline(r *openapi3.SchemaRef) *openapi3.Schema {
	if r.Ref == "" {
		return r.Value
	}
	return &openapi3.Schema{AllOf: openapi3.SchemaRefs{r}}
}

func basic(t *types.Basic) *openapi3.Schema {
	switch info := t.Info(); {
	case info&types.IsBoolean != 0:
		return openapi3.NewBoolSchema()
	case info&types.IsInteger != 0:
		return openapi3.NewInt64Schema()
	case info&types.IsFloat != 0:
		return openapi3.NewFloat64Schema()
	}
	return openapi3.NewStringSchema()
}
