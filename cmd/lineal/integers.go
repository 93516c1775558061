package main

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// useDecimalIntegers replaces Kong's decoders, which read a zero-padded number as octal.
func useDecimalIntegers(parser *kong.Kong) (err error) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		err = errors.Join(err, kong.KindMapper(kind, kong.MapperFunc(decodeDecimalInteger)).Apply(parser))
	}
	return err
}

func decodeDecimalInteger(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("integer")
	if err != nil {
		return err
	}
	if target.CanInt() {
		var value int64
		value, err = strconv.ParseInt(token.String(), 10, target.Type().Bits())
		target.SetInt(value)
	} else {
		var value uint64
		value, err = strconv.ParseUint(token.String(), 10, target.Type().Bits())
		target.SetUint(value)
	}
	if err != nil {
		return fmt.Errorf("expected a decimal %s but got %q", target.Kind(), token.String())
	}
	return nil
}
