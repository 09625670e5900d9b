//! `#[derive(Portable)]`. Models get it from `warpsim-model`, where the trait is described.

use proc_macro::TokenStream;
use quote::{quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Data, DeriveInput, Field, parse_macro_input, parse_quote};

/// Implements `Portable` for a struct or an enum, and fails to compile unless all of its fields are portable.
#[proc_macro_derive(Portable)]
pub fn derive_portable(input: TokenStream) -> TokenStream {
    let DeriveInput { ident: name, mut generics, data, .. } = parse_macro_input!(input);
    let fields: Vec<&Field> = match &data {
        Data::Struct(data) => data.fields.iter().collect(),
        Data::Enum(data) => data.variants.iter().flat_map(|variant| &variant.fields).collect(),
        Data::Union(data) => data.fields.named.iter().collect(),
    };
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(::warpsim_model::Portable));
    }
    let (parameters, arguments, where_clause) = generics.split_for_impl();
    // The fields are checked in a function, since the compiler could not prove bounds on a recursive type's fields.
    let checks = fields.iter().map(|Field { ty, .. }| quote_spanned!(ty.span()=> must_be_portable::<#ty>();));
    quote! {
        #[automatically_derived]
        unsafe impl #parameters ::warpsim_model::Portable for #name #arguments #where_clause {
            fn check_fields() {
                fn must_be_portable<T: ::warpsim_model::Portable + ?Sized>() {}
                #(#checks)*
            }
        }
    }
    .into()
}
